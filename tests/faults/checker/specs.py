"""A spec as a graph, of which a line is the simplest. A message is a source's node, or the index of a stage."""


def mark(spec):
    """What tells the spec of one request from every other's."""
    return spec["id"], spec["deadline_us"], spec.get("bytes"), spec.get("labels", {}).get("serial")


def is_doomed(spec):
    """Its client meant it to fail its trial."""
    return "doomed" in spec.get("labels", {})


def readmits(spec):
    """Its chain comes back by itself after a revocation."""
    return spec.get("readmit", spec.get("attached", False))


def period_us(plant, spec):
    """The time between two cycles, as the sink counts them."""
    return 1e6 / spec["rate_hz"] if "rate_hz" in spec else spec.get("period_us", plant["cycle_us"])


def trigger_wait_us(spec):
    """How much of its deadline a frame of a burst may spend before its instance."""
    return spec["trigger"].get("burst", 1) * spec["period_us"] if "trigger" in spec else 0


def startup_s(spec):
    return sum(stage.get("startup_us", 0) for stage in spec["stages"]) / 1e6


def sources(spec):
    """The bytes that each sends, by node."""
    listed = spec.get("sources") or [{"node": spec["source"], "bytes": spec["bytes"]}]
    return {source["node"]: source["bytes"] for source in listed}


def _message(spec, name):
    return next((index for index, stage in enumerate(spec["stages"]) if stage.get("name") == name), name)


def inputs(spec, index):
    if "from" in spec["stages"][index]:
        return [_message(spec, name) for name in spec["stages"][index]["from"]]
    return [index - 1] if index else list(sources(spec))


def sinks(spec):
    """The message and the deadline of each, by node and in the spec's order."""
    last = len(spec["stages"]) - 1 if spec["stages"] else next(iter(sources(spec)))
    return {sink["node"]: (_message(spec, sink["from"]) if "from" in sink else last,
                           sink.get("deadline_us", spec["deadline_us"]))
            for sink in spec.get("sinks") or [{"node": spec["sink"]}]}


def deliver_at_us(spec, node):
    """0 if that sink takes each result when it is ready."""
    own = next((sink for sink in spec.get("sinks", []) if sink["node"] == node), {})
    return own.get("deliver_at_us") or spec.get("deliver_at_us", 0)


def _stages_behind(spec, message):
    return set() if isinstance(message, str) else {message}.union(
        *(_stages_behind(spec, one) for one in inputs(spec, message)))


def keepers(spec):
    """For each stage with state, the sink that keeps it and sends it back. That message is named by the sink."""
    return {index: next(sink for sink, (message, _) in sinks(spec).items() if index in _stages_behind(spec, message))
            for index, stage in enumerate(spec["stages"]) if stage.get("state_bytes")}


def awaited(spec, index):
    """A stage's inputs, and the return of its state."""
    return inputs(spec, index) + [sink for stage, sink in keepers(spec).items() if stage == index]


def senders(spec, period_us):
    """How long after the release each has its message. A keeper waits for the deadline of the frame before."""
    return {**dict.fromkeys(sources(spec), 0),
            **{sink: max(0, sinks(spec)[sink][1] - period_us) for sink in keepers(spec).values()}}


def size(spec, message):
    """Each state that it holds takes 64 bytes more than its own."""
    own = sources(spec).get(message, 0) if isinstance(message, str) else spec["stages"][message]["out_bytes"]
    return own + sum(spec["stages"][index]["state_bytes"] + 64 for index, sink in keepers(spec).items()
                     if message == sink or index in _stages_behind(spec, message))


def booked_size(spec, message):
    """A triggered chain's real messages also name the latest parts."""
    return size(spec, message) + (512 if spec.get("attached") and "trigger" in spec else 0)


def job_slots(stage, node, slot_us):
    """For a batch of 1, 2, ... frames."""
    stated = [us for label, us in stage.get("wcet_us_on", {}).items() if label in node.get("labels", [])]
    lists = [us if isinstance(us, list) else [us] for us in stated or [stage["wcet_us"]]]
    return tuple(-(-max(times) // slot_us) for times in zip(*lists))


def programs(spec):
    return {stage.get("program") for stage in spec["stages"]}


def hops(grant):
    """Each hop, with the indexes of those that it follows and the message that leaves it."""
    messages, jobs = [], 0
    for index, hop in enumerate(grant["hops"]):
        after = hop.get("after", [index - 1] if index else [])
        if "node" in hop:
            messages.append(hop.get("stage", jobs))
            jobs += 1
        else:
            messages.append(messages[after[0]] if after else hop["from"])
        yield hop, after, messages[-1]


def links(hop):
    """Those of a segment, the one of a hop between two agents, or none for a job."""
    return hop.get("links", [hop["link"]] if "link" in hop else [])


def jobs(spec, grant):
    """The node, the index and the stage of each."""
    return [(hop["node"], index, spec["stages"][index]) for hop, _, index in hops(grant) if "node" in hop]
