import assert from "node:assert/strict";
import { test } from "node:test";
import { NodeHealth } from "../dist/node_health.js";
import { findSegment, listNodeChoices } from "../dist/segment_map.js";
import { canSurviveFailover, decideUrgency } from "../dist/startup_policy.js";
import { TransferPolicy } from "../dist/transfer_policy.js";

const HOLDER = { server: "holder", role: "holder" };
const ALTERNATE = { server: "alternate", role: "alternate" };
const GATEWAY = { server: "gateway", role: "gateway" };

/** The file takes 1 s on the downlink. */
function createPolicy(goal = {}, sources = [HOLDER, ALTERNATE, GATEWAY]) {
  const fullGoal = { deadlineMs: null, expectedLength: 1e6, downlinkBytesPerMs: 1000, ...goal };
  const policy = new TransferPolicy(fullGoal, () => sources);
  const startNext = () => policy.startAttempt(policy.getNextAttemptMs()).attempt;
  return { policy, first: policy.startAttempt(0).attempt, startNext };
}

test("a start asks each further source after 750 ms of silence, and suspects those before the one that delivers", () => {
  const { policy, first, startNext } = createPolicy();
  const [second, third] = [startNext(), startNext()];
  assert.deepEqual([second.source, second.startMs, third.source, third.startMs], [ALTERNATE, 750, GATEWAY, 1500]);
  assert.deepEqual(policy.recordBytes(second, 1, 1600), { cancelled: [first, third], suspected: [HOLDER] });
});

test("a node may queue a unit until a failover would leave too little slack", () => {
  const { policy, first } = createPolicy({ deadlineMs: 30000 });
  assert.equal(policy.getNextAttemptMs(), 30000 - 1000 - 1400);
  policy.recordBytes(first, 5e5, 100);
  assert.equal(policy.getNextAttemptMs(), 30000 - 500 - 1400);
});

test("after the viewer's own outage, the first attempt continues, nobody is suspected, and the timeout doubles", () => {
  const { policy, first, startNext } = createPolicy();
  const hedges = [startNext(), startNext()];
  assert.deepEqual(policy.recordBytes(first, 1, 2000), { cancelled: hedges, suspected: [] });
  policy.recordBytes(first, 6e5, 2600);
  assert.equal(policy.getNextAttemptMs(), 2600 + 1500);
});

test("a throttled sender that wins a race with one chunk is replaced after 400 ms", () => {
  const { policy, first, startNext } = createPolicy({ deadlineMs: 4000 });
  const hedge = startNext();
  assert.deepEqual(policy.recordBytes(first, 16384, 1700).cancelled, [hedge]);
  assert.equal(policy.getNextAttemptMs(), 2100);
  const { attempt, cancelled } = policy.startAttempt(2100);
  assert.deepEqual([attempt.source, cancelled], [ALTERNATE, [first]]);
});

test("a slow downlink has time for two TLS records, and its sender is never replaced", () => {
  const { policy, first } = createPolicy({ downlinkBytesPerMs: 16 });
  for (let nowMs = 1024; nowMs < 30000; nowMs += 1024) {
    assert.ok(policy.getNextAttemptMs() > nowMs);
    assert.deepEqual(policy.recordBytes(first, 16384, nowMs).cancelled, []);
  }
});

test("a sender far below the downlink's rate is replaced once, without suspicion", () => {
  const { policy, first, startNext } = createPolicy();
  policy.recordBytes(first, 16384, 0);
  assert.deepEqual(policy.recordBytes(first, 16384, 700).cancelled, []);
  assert.deepEqual(policy.recordBytes(first, 16384, 1400).cancelled, [first]);
  const second = startNext();
  assert.deepEqual([second.source, second.startMs], [ALTERNATE, 1400]);
  for (const nowMs of [1500, 2200, 2900])
    assert.deepEqual(policy.recordBytes(second, 16384, nowMs), { cancelled: [], suspected: [] });
});

test("errors move on at once, and only whole rounds wait", () => {
  const { policy, first, startNext } = createPolicy({ deadlineMs: 30000 }, [HOLDER, GATEWAY]);
  const startTimes = [];
  for (let attempt = first; startTimes.length < 10; startTimes.push(attempt.startMs)) {
    policy.recordFailure(attempt, "unreachable", attempt.startMs);
    attempt = startNext();
  }
  assert.deepEqual(startTimes, [0, 100, 100, 300, 300, 700, 700, 1500, 1500, 2300]);
});

test("an alternate's 503 and a node's 4xx are not held against it", () => {
  for (const [holderFailure, expected] of [
    ["unavailable", [HOLDER]],
    ["rejected", []],
  ]) {
    const { policy, first, startNext } = createPolicy();
    policy.recordFailure(first, holderFailure, 10);
    policy.recordFailure(startNext(), "unavailable", 20);
    assert.deepEqual(policy.recordBytes(startNext(), 1, 30).suspected, expected);
  }
});

test("a silent server keeps its oldest attempt and its newest", () => {
  const { policy, first, startNext } = createPolicy({}, [GATEWAY]);
  const second = startNext();
  assert.equal(policy.getNextAttemptMs(), 750 + 1500);
  const { attempt, cancelled } = policy.startAttempt(2250);
  assert.deepEqual(cancelled, [second]);
  assert.deepEqual(policy.recordBytes(attempt, 1, 2300), { cancelled: [first], suspected: [] });
});

test("a suspected node is probed at once, then ever less often, and returns when it answers", () => {
  const health = new NodeHealth();
  health.suspectNode("node", 0, 0);
  const probeSeconds = [];
  for (let nowMs = 0; probeSeconds.length < 6; nowMs += 1000) {
    if (!health.startProbe("node", nowMs)) continue;
    assert.ok(health.isSuspected("node") && !health.startProbe("node", nowMs));
    probeSeconds.push(nowMs / 1000);
    health.finishProbe("node", probeSeconds.length === 6, nowMs);
  }
  assert.deepEqual(probeSeconds, [0, 5, 15, 35, 75, 115]);
  health.recordHint("node", 0);
  assert.ok(!health.isSuspected("node"));
});

test("only a unit that was requested after a node's failure ends its suspicion", () => {
  const health = new NodeHealth();
  health.suspectNode("node", 0, 100);
  health.recordCompletedUnit("node", 50);
  assert.ok(health.isSuspected("node"));
  health.recordCompletedUnit("node", 150);
  assert.ok(!health.isSuspected("node"));
});

test("one silence of a node counts once for all units that waited through it", () => {
  const health = new NodeHealth();
  health.suspectNode("node", 0, 750);
  assert.ok(health.startProbe("node", 750));
  health.finishProbe("node", true, 760);
  health.suspectNode("node", 70, 820);
  assert.ok(!health.isSuspected("node"));
  health.suspectNode("node", 830, 1580);
  assert.ok(health.isSuspected("node") && !health.startProbe("node", 1580));
});

test("nodes count as unreachable after six units without any answer of theirs", () => {
  const health = new NodeHealth();
  const completeUnits = (count) => Array.from({ length: count }, () => health.recordCompletedUnit(null, 0));
  completeUnits(5);
  health.recordNodeResponse();
  completeUnits(5);
  assert.ok(!health.isEveryNodeUnreachable());
  completeUnits(1);
  assert.ok(health.isEveryNodeUnreachable());
});

test("with two parities, each alternate avoids two faulty slots", () => {
  const nodes = { node_urls: [..."abcdefgh"], parity_count: 2, holders: [0, 1], alternates: [6, 7, 4, 5] };
  const listChoices = (...slots) =>
    listNodeChoices(nodes, 1, (slot) => slots.includes(slot)).map(({ slot, avoidedSlots }) => [slot, avoidedSlots]);
  assert.deepEqual(listChoices(), [
    [1, 0],
    [4, 0b10],
    [5, 0b10010],
  ]);
  assert.deepEqual(listChoices(1, 3), [
    [1, 0],
    [4, 0b1010],
    [5, 0b10010],
  ]);
  assert.deepEqual(listChoices(4), listChoices());
});

test("both kinds of name find a segment, which skips units without samples", () => {
  const map = {
    timescale: 10,
    segment_times: [0, 20, 80],
    segment_first_units: [0, 1, 5],
    unit_lengths: [9, 3, 0, 4, 0],
  };
  const expected = { index: 1, units: [1, 3], expectedLength: 7, startSeconds: 2, endSeconds: 8 };
  for (const name of ["1-3.m4s", "t20.m4s"]) assert.deepEqual(findSegment(map, name), expected);
  for (const name of ["1-2.m4s", "5-5.m4s", "t80.m4s", "t21.m4s", "1.m4s"]) assert.equal(findSegment(map, name), null);
});

test("only the first segment of a start or seek has no deadline, also before the library has set the playhead", () => {
  const segment = { startSeconds: 100, endSeconds: 102 };
  const decide = (seconds, isWaiting, previousEndSeconds = null, rate = 1) =>
    decideUrgency(segment, { seconds, rate, isWaiting }, previousEndSeconds);
  assert.deepEqual(decide(96, false, 100, 2), { leadMs: 2000 });
  assert.deepEqual(decide(100, false, 100), { leadMs: 0 });
  assert.deepEqual(decide(101.5, true, 100), { leadMs: null, playableMs: 500 });
  assert.deepEqual(decide(103, true), { leadMs: null });
  assert.deepEqual(decide(98, true, 100), { leadMs: 2000 });
  assert.deepEqual(decide(0, true), { leadMs: null, playableMs: 2000 });
  assert.deepEqual(decide(0, true, 100), { leadMs: 3000 });
});

test("a segment that replaces the buffer at the playhead is withheld until the next one is complete", () => {
  const decide = (seconds, previousEndSeconds) =>
    decideUrgency({ startSeconds: 100, endSeconds: 102 }, { seconds, rate: 1, isWaiting: false }, previousEndSeconds);
  assert.deepEqual(decide(101.5, 106), { leadMs: 0, playableMs: 0 });
  assert.deepEqual(decide(98, 106), { leadMs: 2000 });
  // A late segment that the library requests again in a lower rendition.
  assert.deepEqual(decide(100, 102), { leadMs: 0 });
});

test("a running failover needs no time to detect its fault", () => {
  assert.ok(canSurviveFailover(500, 1900) && !canSurviveFailover(501, 1900));
  assert.ok(canSurviveFailover(1250, 1900, true) && !canSurviveFailover(1251, 1900, true));
});
