"""One line for a job's events."""
import json
import statistics


def read(path):
    """Leaves out a last line that is still being written."""
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def values(events, kind, field="seconds"):
    return [event[field] for event in events if event["event"] == kind and field in event]


def left_out(events):
    return [message for message in values(events, "note", "message") if " is left out" in message]


def line(events, workers=None, cores=None):
    def of(kind, field="seconds"):
        return values(events, kind, field)

    words = [f"{label}={of(kind)[-1]:.1f}" for label, kind in (("whole", "done"), ("load", "loaded"), ("output", "pass"))
             if of(kind) and (kind != "pass" or of("done"))]
    if not of("done"):
        words.insert(0, f"UNFINISHED at {events[-1]['at'] if events else 0:.0f}")
    if rounds := sorted(of("round")):
        sent = statistics.median(of("round", "bytes_sent"))
        words.append(f"round={statistics.median(rounds):.3f} p99={rounds[len(rounds) * 99 // 100]:.3f} n={len(rounds)}")
        words.append(f"bytes-each={sent / workers:.0f}" if workers else f"sent={sent / 1e6:.0f}MB")
    if saves := of("checkpoint"):
        words.append(f"checkpoint={statistics.median(saves):.3f} worst={max(saves):.3f} n={len(saves)}")
    takeovers = [cause for cause in of("recovery", "cause") if "controller" in cause]
    words.append(f"epochs={1 + len(of('fault', 'cause')) + len(takeovers) + len(of('moved'))}")
    if workers and of("done"):
        words.append(f"core-s={(cores or workers) * of('done')[-1]:.0f}")
    changes = [event for event in events if event["event"] in ("recovery", "moved")]
    words += [f"[{event['event']} {event['seconds']:.1f}s from {event['from_round']} on {event['workers']}:"
              f" {event['cause'][:45]}]" for event in changes[:2]]
    words += [f"[{event['worker']} has a slow {event['resource']} at {event['at']:.1f}s]"
              for event in events if event["event"] == "slow_machine"][:6]
    words += [f"[{message[:70]}]" for message in left_out(events)[:3]]
    words += [f"[failed: {json.dumps(event)[:200]}]" for event in events if event["event"] in ("failed", "violation")]
    return " ".join(words)
