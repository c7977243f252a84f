# The journal

Each file has one design decision: the problem, the options that were tried with their numbers, and what failed. The files are not kept up to
date, so [the manual](../README.md#documentation) has the last word on what the product does today. A page that a later one supersedes says so at its top.
"The contract" in these pages is what the manual has as [the promises](../docs/promises.md) and [the rules of grants](../docs/model.md).
A section named "The rules in 0.7.0" has the details of a design as that release built it, which the manual only sums up.

Each file in [bugs](bugs/) has one bug, or a few of a kind, by number: who found it, how it showed, its cause, its fix and its test.
[Known issues](../docs/known-issues.md) lists the bugs that are open, and [open-problems](open-problems.md) what is missed or not built.

## Rules that ended a family of bugs

- [device-lease](device-lease.md): an agent serves its devices only while somebody hears it.
- [late-handovers](late-handovers.md): in a drain, the devices follow the frames.
- [checks-of-0.6.0](checks-of-0.6.0.md): who tried these fixes, and what the fixes broke.
- [plant-check](plant-check.md): a new plant is checked against the whole ledger.
- [rules-of-changes](rules-of-changes.md): one wish for each chain, and outcomes that are true.
- [state-rules](state-rules.md): a state's name, and when it is in doubt.
- [host-pact](host-pact.md): one host serves a device, whatever is cut.
- [routed-way](routed-way.md): one way between a host and a device.
- [adapters-signal-last](adapters-signal-last.md): the PLC's counter moves last.
- [who-writes-to-the-plc](who-writes-to-the-plc.md) and [who-controls-the-camera](who-controls-the-camera.md): the copies of an adapter keep one order.
- [conditional-prunes](conditional-prunes.md): the ledger checks a prune's successors.
- [sequences-of-four](sequences-of-four.md): every short sequence of requests and faults is tried.
- [sharing-a-process](sharing-a-process.md): whose frame gets a shared model.
- [keeping-time](keeping-time.md): clocks without controllers, and under a slew.
- [absent-evidence](absent-evidence.md): silence is no sign of health.
- [containment](containment.md): a failed check costs one request.
- [sink-leases](sink-leases.md): a word to a sink is good only until the next host may have begun.
- [undo-holds-what-was-done](undo-holds-what-was-done.md): an undo file holds what its run did, and not what it asked.
- [kept-specs](kept-specs.md): a timed change knows the specs that it keeps.
- [asking-the-neighbours](asking-the-neighbours.md): a host without a controller learns of its successor.
- [seeds-keep-their-scenes](seeds-keep-their-scenes.md): a change of the product draws no other faults.
- [second-reading-for-0.6.0](second-reading-for-0.6.0.md): verdicts on the tests that the fixes changed.
- [second-reading-of-later-fixes](second-reading-of-later-fixes.md): the same for later fixes. Four changes were weaker.
- [second-reading-of-the-last-fixes](second-reading-of-the-last-fixes.md): the same for the last fixes.
- [agents-at-the-door](agents-at-the-door.md): each message is checked once.

## Aims and figures

- [job-and-target](job-and-target.md): the job that the product is for, and what to measure.
- [where-the-time-goes](where-the-time-goes.md): the main job at full size, phase by phase, beside its limits.
- [baseline](baseline.md): the first whole version, against which later ones are measured.
- [checks-of-0.5.0](checks-of-0.5.0.md): sanitizers, demos, fresh seeds and the outside check after the last fix.
- [what-the-fixes-cost](what-the-fixes-cost.md): `bench` on 0.5.0 and 0.6.0, alternately.
- [three-releases](three-releases.md): `bench` on the baseline and on releases from 0.4.0 to 0.7.0, alternately.
- [measuring](measuring.md): what `replay` and `bench` count, so that a report cannot flatter.
- [first-figures](first-figures.md): all the figures of the first release.
- [component-figures](component-figures.md): figures of the planner, the log, the API's calls and the file readers.
- [earlier-figures](earlier-figures.md): figures that were not measured again for 0.5.0.
- [the-target-live](the-target-live.md): the campus, the loss of a room and 15,000 agents, each against its aims.
- [ten-times](ten-times.md): ten times the site, on paper.

## The proof and the planner

- [port-levels](port-levels.md): a port's delay follows its load.
- [assign](assign.md): hosts, trees and classes, chosen so that bursts do not meet.
- [port-limits](port-limits.md): what physically limits rings and plants without `assign`, and one memory bound for two classes.
- [port-memory](port-memory.md): four tighter bounds, of which two were built, and why a lost room or core switch still revokes so many.
- [plants-as-owned](plants-as-owned.md): generating the plant that users own, and protection that is empty.
- [hosted-plans](hosted-plans.md): cheap refusals, the choice of a host, and why putting levels off did not help.
- [ladders](ladders.md): why a hop gets a few chances, and how they are chosen.
- [whole-frames](whole-frames.md): budgets that never cut an Ethernet frame.
- [frame-rates](frame-rates.md): cameras at 30 and 60 frames a second, which fit no period.
- [jitter-profiles](jitter-profiles.md): from samples to a table that bounds them.
- [hidden-samples](hidden-samples.md): files that hide samples, and lines that YAML swallows.
- [route-search](route-search.md): choosing nodes and links together in microseconds.
- [packing](packing.md): prices and gaps: leaving the most room for chains unknown.
- [mixed-periods](mixed-periods.md): pictures beside control loops: headroom in each slot, and survival times that cannot be kept.
- [batches](batches.md): seats in a batch: their sizes, rare programs, repairs and merging.
- [refusals](refusals.md): telling "impossible" from "no room", truthfully.
- [cheap-refusals](cheap-refusals.md): saying no quickly on a large plant.
- [real-hardware](real-hardware.md): GPUs that differ, loaded programs, and a chain in its own way.
- [graphs](graphs.md): several cameras and sinks, planned as a series of lines.
- [same-message](same-message.md): slots shared only by one message, and three wrong refusals.
- [segments](segments.md): ordinary switches and hosted devices in the same planner and ledger.
- [ways](ways.md): the trees that passive switches are configured with, what they cost, and how keep-alives are booked.
- [commissioning](commissioning.md): exporting the switches' settings, checking a network from its hosts, and the bed of Linux bridges.
- [queue-bound](queue-bound.md): how long a passive switch's queue can get, and why a rate counts at all times.
- [paced-wake-ups](paced-wake-ups.md): why paced frames were late, the roofline of a paced sender, and what admission books for it.
- [full-queues](full-queues.md): why passive ports closed at two thirds of their rate, counting whole frames, and the forecast of queues.
- [pacing](pacing.md): real frames across ordinary switches, and when freed room may be used again.
- [carry-limit](carry-limit.md): booking the real frames that an agent can carry.
- [simulator](simulator.md): a simulator that can contradict the proof.
- [export](export.md): timetables, and a check by TSNKit's simulator.

## Changeovers and planning

- [grant-lifecycle](grant-lifecycle.md): who decides that a new grant starts and the old one stops; partly superseded by one-instance.
- [changeovers-and-keys](changeovers-and-keys.md): one request for many decisions, and what an idempotency key covers.
- [planning-together](planning-together.md): planning a changeover as a whole.
- [making-room](making-room.md): moving running chains so that another fits.
- [timed-changeovers](timed-changeovers.md): switching at a set time.
- [every-frame](every-frame.md): one rule for a source's turns and a sink's words, two cameras in turn, and what the long campaigns found.
- [one-instance](one-instance.md): switching a spec at one instance, and taking it back if it gives no result.
- [ready-now](ready-now.md): protection and timed changes where features meet, and the checks that a log entry can reach.
- [one-change](one-change.md): a change as one object that keeps the old room; it supersedes the trials, handovers and undos of the pages above.
- [changes-for-clients](changes-for-clients.md): one account of every wait, and what is left to the commands now that a change is an object.
- [changed-tests-of-changes](changed-tests-of-changes.md): the tests of withdrawn rules, and what each demands now.
- [planning-questions](planning-questions.md): single points of failure, capacity and other hardware.

## Failures and protection

- [coming-back-unattended](coming-back-unattended.md): attached chains return by themselves after a power cut.
- [draining-one-of-two-rooms](draining-one-of-two-rooms.md): a drain can give protection up for the while.
- [detection](detection.md): quick detection against false alarms.
- [link-monitor](link-monitor.md): measuring a link's loss, delay and clocks.
- [two-seconds](two-seconds.md): making the two seconds hold by construction.
- [agents-herd](agents-herd.md): when a follower's agents all move at once.
- [health](health.md): health as one function of the heartbeats, which replaced the earlier judge.
- [roll-call](roll-call.md): why a pause or restart of the controllers is no evidence, and counts that never fall.
- [judging-passive-switches](judging-passive-switches.md): from silent ways to the failed part.
- [pinging-hosted-devices](pinging-hosted-devices.md): how a dead camera or PLC is noticed.
- [changing-hosts](changing-hosts.md): one turn in each period, across two hosts.
- [stints](stints.md): one host for each instance, also in a repair.
- [link-notices](link-notices.md): one notice for a silent link, links that fail one way, and what a ring's switch costs.
- [reserve-claims](reserve-claims.md): claims that travel ahead of a fallback's frames, and what no arbiter can know.
- [whose-reserve](whose-reserve.md): five ways in which one failure still cost a protected chain its reserve, and why three bugs stay open.
- [who-is-revoked](who-is-revoked.md): who is revoked when room is short: the first design.
- [repairs](repairs.md): repairs that preempt: the second design, partly superseded by final-solve.
- [passive-campus-live](passive-campus-live.md): why agents of many machines fell behind, and where a lost room's seconds went.
- [large-failures](large-failures.md): repairs that grow with the cores: the floor, what each change gave, and what is still too slow.
- [one-repair-policy](one-repair-policy.md): no mode for large failures. Its leave to miss the two seconds was taken back.
- [brief-searches](brief-searches.md): the net takes every chain again, searches get cheap, and puts wait only near a failure.
- [crowds](crowds.md): one pass on all threads with a fixed end, and why a hosted room lost three chains in four.
- [a-stall-warns-of-others](a-stall-warns-of-others.md): one host's stall makes the leader wait for all.
- [final-solve](final-solve.md): flags and one ordered solve instead of pairwise rights, and which requests wait meanwhile.
- [healing](healing.md): chains go back to their places when a part returns, and why the order matters more than the search.
- [shared-reserve](shared-reserve.md): one reserve that all single failures share.
- [zones](zones.md): a zone as one more part that can fail, and gaps within a PLC's watchdog.
- [one-kind-of-twin](one-kind-of-twin.md): a missing standby as missing protection.
- [keep-alives-first](keep-alives-first.md): why a busy agent collapsed, and long verdicts that changed the leader.
- [switch-over](switch-over.md): switching to a fallback without a controller; link-notices supersedes its notices.
- [dead-sinks](dead-sinks.md): counting cycles at a sink that has died; partly superseded by roll-call.
- [delivery-counts](delivery-counts.md): counts that never go backwards; partly superseded by roll-call.

## Frames and users' programs

- [a-booking-is-the-latest-time](a-booking-is-the-latest-time.md): real frames go early, and every proof stands.
- [late-frames](late-frames.md): late frames go on, one rule for slow jobs, and results at a fixed time.
- [spare-time](spare-time.md): default waits, a quicker pace and staggered phases, with what each gains and costs.
- [hosts-that-are-always-late](hosts-that-are-always-late.md): one rule for trials, moves and fallbacks, and what keeps the median above a batcher's.
- [triggers](triggers.md): standing slots, tags and recipes for single parts.
- [one-word-for-each-part](one-word-for-each-part.md): one count from the camera to the sink's program.
- [pools](pools.md): independent cameras share a batch's seats, and what is not built.
- [small-frames](small-frames.md): what a small frame costs, and why sharding would not reach a thousand loops.
- [programs-beside-the-agent](programs-beside-the-agent.md): why admitted loops were late, and what stands in the way of a thousand.
- [carrier-parts](carrier-parts.md): the carrier in parts with one job each.
- [wire-threads](wire-threads.md): bytes leave the thread that decides.
- [processor-time](processor-time.md): agents are booked by their own timing.
- [rings](rings.md): rings and groups, and why one thread cannot carry a thousand loops.
- [orders](orders.md): a source works its turns out from the present order, and confirms it.
- [checklist-facts](checklist-facts.md): each agent reports on its own programs, and judges no spec.
- [frames](frames.md): carrying 300,000 simulated frames a second through 524 processes.
- [state-witnesses](state-witnesses.md): how a state outlasts the machine of its sink.
- [state](state.md): a tracker's state, which the sink's agent sends back for every turn; recipes; the time of a picture.
- [real-frames](real-frames.md): carrying real frames in their slots; the next two supersede parts of it.
- [one-forwarder](one-forwarder.md): one engine for both kinds of frame, with seats and graphs.
- [real-hosts](real-hosts.md): a small MTU, stock buffers, headers, keys and floods.
- [attachment](attachment.md): the socket and shared memory through which a program attaches.
- [programs-in-the-ledger](programs-in-the-ledger.md): treating a program's death as a silence.
- [sick-programs](sick-programs.md): a stage that fails every frame, and a sink that hangs.
- [crashing-programs](crashing-programs.md): frames that kill a model, crash loops, chains without results, and slow sinks.
- [a-real-gpu](a-real-gpu.md): why no GPU is measured yet, a plain batcher beside us, and pinning.
- [real-batches](real-batches.md): handing a batch to a real program, and what it gains on a CPU.
- [measured-against-declared](measured-against-declared.md): when real delays contradict a profile.
- [pair-keys](pair-keys.md): keys for each pair of agents.
- [reasons-for-misses](reasons-for-misses.md): when, where and why a cycle was missed, at no cost to the others.
- [cameras-and-plcs](cameras-and-plcs.md): the programs for GigE Vision and OPC UA, their libraries, and trying a model on live frames.

## The log and the disk

- [one-protocol](one-protocol.md): one protocol, and stored data that is raised on loading.
- [consensus-library](consensus-library.md): libraft for the rules, with our own timers and sending.
- [quarantine](quarantine.md): one rule for controllers that come back with any disk.
- [store](store.md): a plain file against SQLite.
- [bad-disks](bad-disks.md): failed syncs and unreadable blocks.
- [formats](formats.md): stored formats that can grow.
- [rolling-upgrade](rolling-upgrade.md): when the feature version rises, and what keeps old entries' meaning; partly superseded by the next two.
- [converter](converter.md): how the data of 0.4.0 and earlier opens, with none of their rules in the ledger.
- [effects-log](effects-log.md): why the log holds effects and no commands, and what that costs.
- [revoked-tokens](revoked-tokens.md): a token at a controller that has not heard of its revocation.
- [overload](overload.md): shedding by waiting time, advice that delays nobody, and controllers that stand aside.
- [bursts-and-elections](bursts-and-elections.md): why a burst on a full network started one election after another, and the two cures.

## Speed and scale

- [heartbeats-under-load](heartbeats-under-load.md): being slow brings the controllers no more work.
- [the-judge-rests](the-judge-rests.md): the judge on its own thread, and what a heartbeat over TCP costs.
- [beats-by-postcard](beats-by-postcard.md): heartbeats as datagrams, and what an idle agent costs.
- [a-slow-network](a-slow-network.md): how late replies multiplied packets, and the rules that end it.
- [loads](loads.md): changeovers zone by zone on threads, and what a load still waits for.
- [plant-edits](plant-edits.md): a change of the plant is built ahead, and logged as an edit.
- [restart](restart.md): where a restart's time goes, and why TLS sessions are not resumed.
- [tree-by-process](tree-by-process.md): folders by process, indexes with types of their own, one capacity rule, and why `src/` did not shrink.
- [many-agents](many-agents.md): thousands of agents: the line for handshakes, readiness, tables that resume, and heartbeats that did not get cheaper.
- [controller-shell](controller-shell.md): the controller's threads and connections.
- [planner-lanes](planner-lanes.md): keeping every search off the thread that applies the log.
- [http-server](http-server.md): who waits for whom in the HTTP server.
- [speed](speed.md): following the bottleneck to the first release's rate.
- [one-request](one-request.md): where one request's time goes.
- [speed-tricks-in-net](speed-tricks-in-net.md): spinning and core pinning, measured one at a time.
- [rate-after-the-rebuild](rate-after-the-rebuild.md): what the rebuilt controller cost in rate.
- [beside-the-main-thread](beside-the-main-thread.md): what else would limit the rate.
- [threads-and-tricks](threads-and-tricks.md): each thread and trick switched off in a running cluster, and which were deleted.
- [splitting-the-thread](splitting-the-thread.md): work taken off the controller's thread, the burst, memory and four sites.
- [less-work](less-work.md): cheaper protected decisions, three ways to a higher rate that lost, and a request's waits.
- [memory](memory.md): a controller's memory under constant change.
- [agents-in-a-burst](agents-in-a-burst.md): a thousand agents and a burst, on one machine.
- [separate-machines](separate-machines.md): what broke on a hundred machines.
- [networks](networks.md): no dead peer, name or address delays a living one.
- [heartbeats-by-relay](heartbeats-by-relay.md): why the site melted down on 109 machines.
- [false-alarms-on-machines](false-alarms-on-machines.md): a wait that the whole plant learns.
- [hosts-that-are-behind](hosts-that-are-behind.md): why a busy host displaced healthy chains.
- [cost-of-a-tick](cost-of-a-tick.md): the floor of an agent's processor time.

## Using and running it

- [engineers-day](engineers-day.md): a mill engineer's seven jobs from the manual alone, and the manual's new order.
- [newcomers-line](newcomers-line.md): a line on ordinary switches from the manual of 0.5.0 alone, and what was rewritten.
- [reading-files](reading-files.md): strict readers that name the place of a mistake.
- [misread-input](misread-input.md): selectors, sheets, labels, pruning and times that were read as something else.
- [client](client.md): telling a silent controller from a slow one.
- [local-cluster](local-cluster.md): running a whole cluster on one machine.
- [one-judgement](one-judgement.md): one judgement of health for `status`, the page and the metrics.
- [live-page](live-page.md): the live page.
- [a-truthful-page](a-truthful-page.md): the same health at every controller, the right cause of an outage, and what open pages cost.
- [who-what-when](who-what-when.md): authors, messages and the night's story.
- [certificate-upkeep](certificate-upkeep.md): renewing and revoking certificates.

## Checking

- [second-reading-for-0.7.0](second-reading-for-0.7.0.md): verdicts on the tests that this release changed.
- [second-reading-of-late-frames-and-triggers](second-reading-of-late-frames-and-triggers.md): the same for late frames, triggers and crowds. A weakened trial was taken back.
- [outside-check-of-rings-and-triggers](outside-check-of-rings-and-triggers.md): rings, groups, triggers and held results under faults, and five finds.
- [outside-check-of-0.7.0](outside-check-of-0.7.0.md): records under faults, held against each promise.
- [second-reading-of-defaults-and-parts](second-reading-of-defaults-and-parts.md): seven weakened checks, and how each was made strict again.
- [outside-check-of-defaults-and-parts](outside-check-of-defaults-and-parts.md): eleven records with default settings under faults, and seven finds.
- [last-outside-check-of-0.7.0](last-outside-check-of-0.7.0.md): a record of 698 faults and changes, with failed switches, graphs, batches and restores, and seven finds.
- [second-reading-of-the-last-changes](second-reading-of-the-last-changes.md): whether two tighter port bounds are sound, and four faults found by reading.
- [checks-of-0.7.0](checks-of-0.7.0.md): the data of eight releases, upgrades of running plants, old programs and the package.
- [size-of-0.7.0](size-of-0.7.0.md): why the code and the manual are both over their caps.
- [a-newcomers-eight-cameras](a-newcomers-eight-cameras.md): what a newcomer had to read and to guess.
- [silent-regions-on-passive-switches](silent-regions-on-passive-switches.md): why half of those seeds failed.
- [checking-levels](checking-levels.md): the ports' levels from outside, and the small class on Linux bridges.
- [ci-in-fifteen-minutes](ci-in-fifteen-minutes.md): what each step towards a shorter CI gains.
- [cluster-simulation](cluster-simulation.md): the whole cluster from a seed; the next supersedes its scenes.
- [mixed-simulation](mixed-simulation.md): one run for all features, and what it finds in 0.2.0.
- [simulated-changes](simulated-changes.md): stopped lines, broken models and scripts as the net under the new life cycle, and what that caught.
- [interludes](interludes.md): counting the cycles between two duties, after a late abort.
- [lost-and-miscounted-cycles](lost-and-miscounted-cycles.md): the rare seeds that lost or miscounted cycles, the overload that kept itself going, and the checks that are stricter.
- [rare-seeds](rare-seeds.md): what the long campaigns found in the new life cycle, the rules that ended it, and what is still open.
- [long-campaigns](long-campaigns.md): what a run costs, and what tens of thousands of them found.
- [coming-to-rest](coming-to-rest.md): plans that the ledger never took, counts that were off, and a wall clock that was read too seldom.
- [graph-faults](graph-faults.md): what it found in graphs, and what is open there.
- [history-checker](history-checker.md): checking recorded histories from outside.
- [outside-check](outside-check.md): the first release and 0.5.0 held against their promises, with every finding.
- [machine-faults](machine-faults.md): the same on separate machines.
- [failover-trials](failover-trials.md): trying the rebuilt failure handling from outside.
- [reading-through](reading-through.md): what reading the whole tree in one go found.
- [ci](ci.md): set-up, sanitizers and flaky tests.
- [outside-check-2](outside-check-2.md): what a check from the manual alone found.
- [outside-check-3](outside-check-3.md): the same for graphs, batches and sick programs together.
- [one-checker](one-checker.md): one record and one set of rules for all outside checks, and what a stall may excuse.
- [outside-check-4](outside-check-4.md): everything together, through an upgrade and on separate machines.
- [checking-real-frames](checking-real-frames.md): state, params, misses, hosted devices and overload, tried as a user.
- [checking-the-life-cycle](checking-the-life-cycle.md): the rules of changes in the history checker, scenes as a user, and a second reading of the replaced tests.
- [second-reading-of-the-excuses](second-reading-of-the-excuses.md): closed bugs that were listed again, and checks that let more pass than the promises do.
- [second-reading](second-reading.md): a verdict on each test that was changed after that, and the checks that were tightened.
- [repeated-real-faults](repeated-real-faults.md): one real test run hundreds of times, and the dozen rare faults that it showed.
- [changed-tests-of-the-agents](changed-tests-of-the-agents.md): the tests that the new life cycle replaced or deleted.
- [changed-tests](changed-tests.md): a second reading of the tests that were changed for 0.3.0.
- [false-alarms-after-the-fixes](false-alarms-after-the-fixes.md): ten minutes of 0.4.0 beside 0.3.0, with no fault.
- [cost-of-the-fixes](cost-of-the-fixes.md): `bench` on 0.3.0 and 0.4.0, alternately.
- [campaigns-of-the-last-round](campaigns-of-the-last-round.md): new seeds after the fixes of 0.4.0, the excuses' counts, and faults that were seen once.
- [last-checks](last-checks.md): what the last testers found from N321 on, what held, the checks that were changed, and leads.
- [retests-of-the-late-fixes](retests-of-the-late-fixes.md): how often a fix caused a new bug, the checks that were changed, and leads.
- [running-passive-plants](running-passive-plants.md): ways as links, hosted devices, and the seeds that fail.
