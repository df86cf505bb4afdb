// The registration function of each command file. See command.h for the convention.
#pragma once

#include "cli/command.h"

namespace fieldmesh {

void add_authority_commands(CLI::App& parent);
void add_provisioning_commands(CLI::App& parent);
void add_order_commands(CLI::App& parent);
void add_duty_commands(CLI::App& group);
void add_device_commands(CLI::App& parent);
void add_inspect_command(CLI::App& parent);
void add_submit_command(CLI::App& parent);
void add_order_list_command(CLI::App& parent);
void add_lockout_command(CLI::App& parent);
void add_farm_command(CLI::App& parent);
void add_confirm_restore_command(CLI::App& parent);
void add_status_command(CLI::App& parent);
void add_ping_command(CLI::App& parent);
void add_send_command(CLI::App& parent);
void add_inbox_command(CLI::App& parent);
void add_valve_command(CLI::App& parent);
void add_config_command(CLI::App& parent);
void add_firmware_command(CLI::App& parent);

}  // namespace fieldmesh
