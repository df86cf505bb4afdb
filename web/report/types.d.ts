// The data that src/harness/report/html_report.cpp embeds in the page.

interface Distribution {
  p50: number;
  p99: number;
  max: number;
}

interface IdSummary {
  count: number;
  first: number[];
}

interface ReportKeyClass {
  epoch: number;
  /** Equal for equal sets of revoked ids. */
  state: number;
  revoked: IdSummary;
  /** The node later replaces this key with another of the same epoch. */
  is_provisional: boolean;
}

interface ReportRotation {
  revoked: IdSummary;
  via: IdSummary;
  trigger: string;
  at_s: number;
  /** With real processes, slightly after at_s. */
  start_s: number;
  max_hop_count: number;
  floor_s: number;
  eligible_count: number;
  adopted_count: number;
  adoption_s: Distribution;
  retirement_s: Distribution;
  frames_per_node: number;
  reading_latency_s: Distribution;
  adoption_curve: { step_percent: number; adoption_s: number[] };
}

/** The members of report.json that the page uses. */
interface RunReport {
  scenario: string;
  seed: string;
  backend: string;
  profile: string;
  power: string;
  end_s: number;
  node_count: number;
  connected_node_count: number;
  formation_s: number;
  formed: boolean;
  violations: { check: string; t: number; node: number; message: string }[];
  violation_counts: Record<string, number>;
  verdict: string;
  exemptions: { check: string; count: number; description: string }[];
  inconclusive: boolean;
  rotations: ReportRotation[];
  readings: { sent: number; delivered: number; latency_s: Distribution };
  energy: {
    mean_current_ma: Distribution;
    /** Null if the run has too little steady state to tell. */
    under_five_years_count: number | null;
    pumps_with_few_neighbors:
      { id: number; site?: string; neighbor_count: number; required_neighbor_count: number }[];
  };
  timeline: {
    interval_s: number;
    sent_per_s: number[];
    delivered_per_s: number[];
    latency_p50_s: (number | null)[];
    latency_p99_s: (number | null)[];
    frames_per_s: number[];
    collisions_per_s: number[];
  };
}

interface ReportNode {
  id: number;
  site: string;
  x_m: number;
  y_m: number;
  /** 0 on a pump. */
  pump_id: number;
  is_connected: boolean;
  battery_life_years: number | null;
  max_latency_s: number | null;
  stolen_at_s: number | null;
  /** Pairs of time and index into key_classes, in time order. Null means that the node stops. */
  keys: [number, number | null][];
}

interface ReportPageData {
  report: RunReport;
  /** The first is the provisioned key. */
  key_classes: ReportKeyClass[];
  /** The members of ReportNode, in the order of each row. */
  node_columns: string[];
  node_rows: unknown[][];
}
