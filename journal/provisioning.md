# Provisioning

## Problem

A run writes 40,000 secret files and may be interrupted, repeated with an edited spreadsheet, or repeated
from a restored backup. No id may end up with two keys, and no spreadsheet may be misread silently.

## Device keys

With random keys, the authority's record and 40,000 files must be committed together, and a lost file
wastes an id. We did not build that. Keys are derived from the root secret and the id instead, so the
output directory is a cache: one atomic write commits the authority, and one `syncfs` covers the files.
Three runs of 40,000 devices took 7.7, 8.4 and 9.0 s, and a rerun 4.8 s, on one core, so we added no threads.

The cost is key escrow. A stolen root secret could already certify any key; now it also yields the existing
device keys. Keys generated on the device avoid this.

## Reading spreadsheets

We ran the reader on 136 generated variants of two small rosters. 79 gave the expected result, 6 differed
only by the site name that the variant changed, and 51 were refused with the cause. None was misread. The
refusals include total rows, unit rows, `15000 m` and accounting negatives such as `(3000)`. We left them:
skipping a row with an invalid id could silently omit a device.

## A mistake

The first `replace --spare` moved a spare to the failed device's site, but the next `provision` with the
unedited spreadsheet would have overwritten that site's name and position with the spare's old row. A
roster that lists both a replacement and its predecessor is now refused.
