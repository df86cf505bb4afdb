// The parts of the responses in docs/station-api.md that the console reads.

export type KeyState = "current" | "behind" | "never_seen" | "revoked";
export type Tone = "neutral" | "active" | "ok" | "warning" | "critical";

export interface Device {
  id: number;
  site: string;
}

export interface Site extends Device {
  x_m: number | null;
  y_m: number | null;
}

export interface Diagnostics {
  next_hop: number | null;
  route_cost: number | null;
  snr_db: number | null;
  outbox_count: number;
  outbox_percent: number;
  refill_count: number;
  restart_count: number;
  software_version: string;
  firmware: { serial: number; state: string; stored_percent: number } | null;
  reported_us: number;
}

export interface Neighbor {
  id: number;
  snr_db: number;
  link_cost: number;
}

export interface Controller extends Site {
  state: KeyState;
  last_seen_us: number | null;
  epoch: number | null;
  battery_percent: number | null;
  replaced_ids: number[];
  diagnostics: Diagnostics | null;
  valve: Pick<ValveCommand, "message_id" | "action" | "duration_s" | "state" | "late_outcome"
    | "reason" | "updated_us"> | null;
  valve_state: ValveState;
  block: string;
  spare: boolean;
  standby: boolean;
}

export interface ControllerTable {
  time_us: number;
  epoch: number;
  pump: Site;
  controllers: Controller[];
}

export interface UnconfirmedDevice extends Device {
  reason: "never_seen" | "other_state" | "unreported" | "counting" | "unreachable" | "restored";
  out_of_service: boolean;
  last_seen_us: number | null;
  pump?: number;
}

export interface FirmwareStraggler extends Device {
  state: string;
  stored_percent: number | null;
}

export interface FirmwareProgress {
  image: { version: string; size_bytes: number } | null;
  controller_count: number;
  counts: Record<string, number>;
  straggler_count: number;
  stragglers: FirmwareStraggler[];
}

export interface Lockout {
  time_us: number;
  epoch: number;
  complete: boolean;
  final: boolean;
  answer: string;
  reason: string;
  pump_count: number;
  controller_count: number;
  confirmed_count: number;
  spare_count: number;
  revoked: Device[];
  replaced_not_revoked: Device[];
  unconfirmed_pumps: UnconfirmedDevice[];
  unconfirmed_controllers: UnconfirmedDevice[];
}

export interface Status {
  alarms: { code: string; severity: "warning" | "critical"; message: string }[];
}

export interface OrderResult {
  outcome: "applied" | "redundant";
  epoch: number;
  rotation_count: number;
  newly_revoked: number[];
  stored_by: number[];
}

export type ValveRequest = { action: "open"; duration_s: number } | { action: "close" | "cancel" };
export type GroupRequest = ValveRequest & ({ block: string } | { all: true });

export interface Command {
  path: string;
  request: ValveRequest | GroupRequest;
  /** The valves that the command is expected to reach. */
  controllerIds: number[];
}

export interface Click extends Command {
  expiresAtMs: number;
  /** Until this time, an equal open is a double click. */
  repeatsUntilMs: number;
  reply?: Promise<CommandResult>;
  /** Set if a close or a cancel has followed. */
  isWithdrawn?: boolean;
}

export interface UnresolvedOpen extends Command {
  id: string;
  versionToken: string;
  /** On the browser's wall clock. */
  retriesUntilMs: number;
}

export type CommandResult = Partial<GroupResult & ValveCommand>;

export interface ValveStatus {
  versionToken: string;
  positions: Map<number, ValveState["position"]>;
}

export interface ValveState {
  position: "closed" | "open" | "opening" | "closing" | "unknown";
  closes_us: number | null;
  overdue: boolean;
  observed_us: number | null;
  observed_position: "closed" | "open" | "unknown";
}

export interface MemberResult {
  controller: number;
  command?: ValveCommand;
  error?: { code: string; message: string };
}

export interface GroupMember extends MemberResult {
  site: string;
  assigned_pump?: number;
}

export interface GroupResult {
  valves: GroupMember[];
  remaining_pumps: { pump: number; site: string; controllers: number[] }[];
  has_site_list: boolean;
  unlisted_controllers?: number[];
}

export interface ValveCommand {
  message_id: string;
  action: "open" | "close";
  duration_s: number;
  state: "queued" | "stored" | "applied" | "expired" | "refused" | "cancelled" | "duplicate"
    | "unknown";
  reason: "withdrawn" | "version_conflict" | "controller_restart" | "other_pump" | null;
  late_outcome: "applied" | null;
  closed_by: "duration" | "restart" | "failsafe" | null;
  created_us: number;
  expires_us: number;
  updated_us: number;
  duplicate?: boolean;
}

export interface Reading {
  controller: number;
  site: string;
  values?: Record<string, { value: number; unit: string }>;
  decode_error?: string | null;
  cursor: number;
  received_us: number;
  sent_us: number | null;
  payload: string;
}

export interface Assignment extends Device {
  pump: Device;
  replaced_by: number | null;
}

export interface Period {
  from_us: number | null;
  to_us: number | null;
}

export interface CoverageInterval extends Period {
  state: "complete" | "pending" | "elsewhere" | "missing" | "unverified" | "standby" | "pruned";
  message_count: number | null;
  holder: number | null;
}

export interface MessagePeriod extends Period {
  message_count: number;
}

export interface RecoverySite {
  controller: number;
  site: string;
  has_reported: boolean;
  revoked: boolean;
  valve_closed: boolean;
  recovered: MessagePeriod | null;
  awaited: MessagePeriod | null;
  lost: MessagePeriod | null;
  unknown: { from_us: number | null; to_us: number | null } | null;
}

export interface Recovery {
  kind: "empty" | "restored";
  detected_us: number;
  message: string;
  next_step: string;
  sites: RecoverySite[];
}

export interface ViewState {
  selectedId: number;
  search: string;
  filter: string;
  sortField: keyof Controller;
  sortDirection: number;
  pageIndex: number;
}

export interface ProgramStep {
  block: string;
  duration_s: number;
}

export interface ProgramDefinition {
  name: string;
  start: string;
  days: string[];
  time_zone: string;
  steps: ProgramStep[];
  max_open: number | null;
}

export interface Program extends ProgramDefinition {
  paused: boolean;
  next_start_local: string | null;
}

export interface RunBatch {
  block: string;
  error: string | null;
  start_us: number;
  end_us: number;
  start_local: string;
  valves: { controller: number; site: string; result: string }[];
}

export interface ProgramRun {
  program: string;
  state: "running" | "stopping" | "stopped" | "complete" | "incomplete";
  start_local: string;
  end_local: string;
  counts: Record<string, number>;
  batches: RunBatch[];
}

export interface SeriesResult {
  from_us: number;
  to_us: number;
  sampled: boolean;
  series: { name: string; unit: string; points: [number, number][] }[];
  undecoded_us: number[];
}

export interface Watering {
  opened_us: number;
  closed_us: number;
  exact: boolean;
  requested_by: string;
}

export interface FarmDevice extends Device {
  out_of_service: boolean;
  last_seen_us?: number | null;
  closes_us?: number | null;
  battery_percent?: number;
}

export interface FirmwareCounts {
  serial: number;
  counts: Record<string, number>;
  unknown_pumps?: number[];
}

export interface FarmPump extends FarmDevice {
  state: "reachable" | "unreachable" | "unknown" | "never_seen";
  heard_us: number | null;
  has_current_key: boolean | null;
  status_us: number | null;
  site_list_revision: string | null;
  alarms: string[] | null;
  controller_count: number | null;
  firmware: FirmwareCounts | null;
  silent_controllers: FarmDevice[] | null;
  open_valves: FarmDevice[] | null;
  unknown_valves: FarmDevice[] | null;
  low_batteries: FarmDevice[] | null;
}

export interface FarmStatus {
  time_us: number;
  pump: number;
  firmware: FirmwareCounts | null;
  pumps: FarmPump[];
}
