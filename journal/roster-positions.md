# Misplaced rows and large rosters

## Problem

The projection took its scale from the middle of the extreme latitudes. One row at `0,0` in a field at
52° north therefore stretched every east-west distance by half, with no message. Separately, the parser
kept every record before it checked any: 8 MB of one-character rows took 11.2 s and 2.9 GiB.

## Options for positions

| Option | Result |
| --- | --- |
| Project around the median only | The other sites are right, but the wrong row gets the wrong nearest pump, silently. |
| Refuse rows beyond a multiple of the median distance | Refuses a real canal that leaves a compact farm. Not built. |
| Project around the median, and refuse `0,0` and anything beyond 200 km (chosen) | Catches swaps, and sign errors beyond about 1.5° from Greenwich in England. A nearer error moves only its own site. |

Degrees in `X` and `Y` are refused rather than converted, because GIS tools put the longitude in `X` and
surveyors in several countries the latitude. `O` is refused as a hemisphere: it is east in German and west
in French.

## Limits

Rows now go to a handler one at a time, with limits of 200,000 rows and 256 columns. The same 8 MB file is
refused in 0.31 s and 137 MiB, and 60 MB of empty rows in 1.1 s and 354 MiB (one run each).
