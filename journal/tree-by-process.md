# A tree that shows the processes

## The problem

`src/` had 29 folders side by side, each allowed to use all before it in one long list. Nothing said what runs in an agent, and the list allowed an
agent to call the planner. `planner` and `planning` sounded alike, `Step` named eight types, and every index was a `uint32_t`.

## The folders

They are now under `common`, `controllers`, `agents` and `clients`, and each of those is an include root. So no `#include` had to change, and the compiler
refuses one from an agent to a controller. That found three real crossings:

| Crossing | Moved to |
|---|---|
| `server/` held the agents' sockets and threads as well as the controllers' | `agents/agent_host` |
| `protocol/agent_view` read the ledger, so every agent linked it | `controllers/feed` |
| Agents took the feature versions from `ledger/` | `common/model` |

The other option was the group in each include, such as `controllers/ledger/ledger.h`. It shows more at the top of a file, but changes every file, and
enforces nothing.

`clients` may use everything, since the one program starts the other two kinds of process, and `schedule` plans with the controllers' code.
`planning` is now `job_pool`. `Step` is left for a put or a retire; the others became `Leg`, `Continuation`, `Phase` and `Undo`.

## Indexes

I expected hundreds of edits, which is why this was put off. With an `enum class` it would have been so, since indexes are subscripts and are counted up.
`IndexOf<Kind>` instead converts to and from plain numbers, and only refuses another kind. That took 25 edits in the whole tree, nearly all in `?:` and `ranges::find`.
It found no mix-up in the product, and one harmless one in a test.

It does not catch a number that has been taken out of a part or a resource and is then used as the wrong kind. Indexes that live in one file, such as a
search's labels, stay plain.

## Size

These steps removed no lines. A search for copied text finds 16 pairs of six lines or more in `src/`, nearly all lists of includes or fields, and a search for
names that nothing uses found two. So what is left of the size is mechanisms that each do a job, and not repetition.
