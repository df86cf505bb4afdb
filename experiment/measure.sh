#!/bin/bash
# Prints the rows of results.txt: sampled listening, the synchronized schedule and the hybrid.
set -euo pipefail
cd "$(dirname "$0")"

synchronized=window_s=0.0008,guard_s=0.00003,contention_s=0.0002,call_duration_s=0.0006,linger_s=0.0004,load_threshold=1
hybrid=window_s=0.0015,guard_s=0.00003,sample_count=4

echo "# cell"
/usr/bin/python3 sweep.py cell.toml 11,12,13 interval_s=0.0{16,22752,32,48} \
  interval_s=0.0{32,48,64},$synchronized interval_s=0.{064,096,128,192},$hybrid
for scenario in strip heal; do
  echo "# $scenario"
  /usr/bin/python3 sweep.py $scenario.toml 11,12,13 interval_s=0.022752 \
    interval_s=0.048,$synchronized interval_s=0.128,$hybrid
done
