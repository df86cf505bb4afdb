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

## The time of a change of site

The authority dated a change of site by its own clock, which nothing sets on an offline computer. At 1970,
the old readings moved to the new site; ten years ahead, new readings stayed with the old one. Dating it
when a station first loads the list needs no such clock, but stations would disagree, and the list may be
copied weeks later. So the operator can state the time, a clock that is provably behind is refused, and
the stations, which have a second clock, report a date in the future. A clock that is behind by less than
the age of the last change stays undetected, so `provision` prints the time that it used.
