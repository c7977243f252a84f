# Input that was read as something else

An outside check found inputs that were accepted and meant something other than what was typed. Two of them retired running chains, and two made
a proof wrong. In each case the question was how much to refuse, since files that follow the manual have to keep working.

## Selectors

`retire -l "line notin ('3','4')"` retired all four test chains: the quotes became part of the values, and nothing equals those.

| Option | Why not, or why |
|---|---|
| Allow only Kubernetes' letters, digits and `-_.` | The manual allowed any label without ` =!,()`, so `shift=06:00` or `gap=5µm` would break. |
| Refuse the signs in labels too | A stored chain could then not be applied again, exported or undone. |
| Strip the quotes | Right for quotes, but `3|4`, `4*` and `$LINE` remain. |
| **Refuse them in selectors, unless a backslash comes first** | Every label stays legal and can be named. |

Three more slips have the same effect, and were found by asking what else makes a negated term pick everything: typographic quotes and no-break spaces
from a pasted text; `line!=` from an unset variable; and `line!=hot` for `Hot`. The last can be seen only against the chains, so `retire` and `apply`
refuse when other capitals are the only reason that a chain is picked.

## Columns

Refusing every unknown column is the only complete rule, but real sheets have asset tags and rack names, and the manual promised to keep those. So a column
is refused if any word of it suggests a field that the sheet lacks, and always if it holds a time, which catches headings in other languages through their unit.
The rest are listed. "Note" in front is the way out. Allowing one wrong letter in any word took "Relay room" for a delay, so the first letter must agree.

## `T4` for `t4`

Matching labels without case would give the right result, but would change what stored grants and outside checkers mean by a label. Refusing every label that no
node has would break a spec that is written for several plants, or applied again after its last such node has gone. So a label is refused where the plant has another
spelling of it, or a near one with the same digits when the slip makes the proof hopeful (`a30` beside `a40` is another model). Any other unused label gets a warning.
A change of the plant is held to the same rule, since a repair may later put the chain on the new node.

## Pruning

Making `--prune` atomic is one line. But an atomic changeover has at most 10,000 changes, and does not try a put again in room that another move frees. So the puts go
first, and the retires follow only if none was refused. Puts that lack room go together with the retires, all or nothing, so a full line can still swap a chain for one of another name.

## Times

Abseil loads only named zones, and falls back to UTC. The C library reads `TZ` as `date` does, but also falls back to UTC for `Europe/Berln`. So the C library
converts, and Abseil only says whether a name exists.

## Files as people save them

211 variants of the five example files (separators, encodings, title rows, number formats) gave no crash and no silent misread. A units row and a totals row are refused by line.
