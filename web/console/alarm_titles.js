// Other pumps report only the codes of their alarms (docs/station.md).

/** @type {Record<string, string>} */
const ALARM_TITLES = {
  alarm_command_failed: "The alarm command has failed",
  backup_on_same_disk: "Backups are on the pump’s own disk",
  backup_overdue: "A backup has failed or is late",
  clock_wrong: "The clock is wrong",
  close_unconfirmed: "A standby’s close is unconfirmed",
  codecs_unusable: "codecs.json is unusable",
  controllers_unlisted: "The site list lacks controllers",
  database_reader_stalled: "Another program is holding the database",
  disk_lost: "The pump has started with an empty or older database",
  disk_low: "The disk is nearly full",
  failover_active: "Another pump’s controllers report here",
  identity_cloned: "Two devices have used one identity",
  irrigation_interrupted: "A restart has closed a valve early",
  key_contested: "A device keeps offering other network keys",
  moves_pending: "Moved controllers have not reported yet",
  mqtt_down: "The MQTT broker is unreachable or refuses the bridge",
  no_neighbors: "The pump has no radio neighbour",
  node_down: "The pump’s fieldmeshd does not answer",
  orders_missing: "The pump lacks an order",
  outbox_filling: "A controller’s outbox is filling",
  program_failed: "Programs cannot run",
  program_incomplete: "A program’s latest run was incomplete",
  pump_revoked: "The pump is revoked",
  pump_unreachable: "Another pump is unreachable",
  readings_lost: "Readings are lost",
  readings_unverified: "Readings may be lost",
  refill_in_progress: "Readings are being recovered",
  replaced_not_revoked: "A replaced device is not revoked",
  restore_unconfirmed: "The pump waits for the confirmation of a restore",
  retention_failed: "Old readings cannot be deleted",
  revocations_unproven: "Nodes may disagree on a duty key’s revocations",
  route_suspect: "A device drops packets",
  silent_area: "An area is silent",
  site_list_unusable: "The site list is unusable",
  storage_failure: "The disk is full or failing",
  valve_overdue: "A valve is overdue",
};

/**
 * A code of a later version has no title.
 * @param {string} code
 */
export function getAlarmTitle(code) {
  return ALARM_TITLES[code] || code;
}
