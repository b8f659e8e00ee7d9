"""Runs the deterministic simulation on the real cores, and on cores with one safeguard removed."""

import os
import re
import shlex
import subprocess

import pytest

from repository import REPOSITORY_DIRECTORY

BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build"
PROGRAM = BUILD_DIRECTORY / "bin/deterministic-simulation"
SEED_COUNT = 1000
MIGRATION_SEED_COUNT = 200
MAPPING_SEED_COUNT = 50
SOURCE_RULE_SEED_COUNT = 100
JOB_COUNT = min(8, os.cpu_count())

# The check at a grant would end each seed before any tuple is reused.
REMOVE_GRANT_CHECK = ("sim/deterministic/internet.cpp", r"if \(.* \+ delay < get_reuse_time\(request\)\)", "if (false)")
# Most streams have long holds, which would mask the safeguards of a probation.
MASKED_BY_LONG_HOLDS = {"probation"}
# Even long holds of 1 s mask the removal of `request_digest` in SEED_COUNT seeds.
REMOVE_LONG_HOLDS = ("src/agent/nat/sweep.cpp", r"flow\.private_address == 0 \|\|", "true ||")

# Name: (the invariants that may report it, [(source file, pattern, replacement)]).
MUTATIONS = {
    "lease_check": ("fenced_packet", [
        ("src/border/forwarding/forwarder.cpp", r"route != BlockRoute\{frame.*?\}", "false"),
        ("src/agent/host_agent.cpp", r"leases_\.withdraw_lease\(fenced\.lease_id, current_time\);", "")]),
    "second_round": ("unfenced_border", [
        ("src/controller/fencing/fence_barrier.cpp", r"(\[name, boot_id\] : rounds\.boot_ids\) \{)", r"\1 break;")]),
    "permit_wait": ("unfenced_border", [
        ("src/controller/fencing/fence_barrier.cpp", r" \+ get_permit_wait\(options_\.permit_duration\)", "")]),
    "zone_permit": ("unfenced_border", [
        ("src/border/replication/permit.cpp", r"count_skippable_borders\(membership\)",
         "membership.members_size() / 3")]),
    "takeover_guest": ("foreign_takeover", [
        ("src/state/resources/attachment_planner.cpp", r" && current\.interface\(\) == vm\.interface\(\)", "")]),
    "takeover_probation": ("early_grant", [
        ("src/state/lease_map.cpp", r"if \(terms\.former_owners\)", "if (false)")]),
    "abandoned_lease": ("broken_flow", [
        ("src/controller/fencing/abandoned_leases.cpp", r"return vm_ids\.contains\(vm_id\);", "return false;")]),
    "witness_round": ("unfenced_border", [
        ("src/agent/control/witness.cpp", r"\.marker = marker_,", ".marker = query.marker,")]),
    "witness_contact": ("unfenced_border", [
        ("src/border/replication/witness_tracker.cpp", r"!requires_contact \|\|", "true ||")]),
    "cold_start_attestation": ("lost_commit|history_loss_alert", [
        ("src/store/cold_start.cpp", r"\(is_attested && ", "(")]),
    "reuse_delay": ("misdelivered|early_reuse", [
        ("src/agent/control/vm_reconciler.cpp", r"gateway\.reuse_delay_ms\(\)", "0"), REMOVE_GRANT_CHECK]),
    "quarantine": ("early_grant", [
        ("src/controller/fencing/revoker.cpp", r" \+ state\.get_quarantine_duration\(lease\.key\)", "")]),
    "probation": ("misdelivered", [
        ("src/agent/nat/lease_table.cpp", r"if \(config\.needs_probation \|\| ", "if (")]),
    "long_hold": ("lost_long_hold|stream_reused", [
        ("src/agent/control/lease_reconciler.cpp", r"long_holds_\.import_lease\(.*\);", "")]),
    "request_digest": ("misdelivered", [
        ("src/agent/nat/verified_flows.cpp", r"other\.digest == digest && ", ""), REMOVE_LONG_HOLDS]),
    "egress_permit_wait": ("fenced_packet", [
        ("src/controller/fencing/revoker.cpp", r" \+ permit_wait\)", ")")]),
    "egress_permit_revision": ("fenced_packet", [
        ("src/border/forwarding/forwarder_control.cpp", r"request\.revision >= view_.*?host_id\)", "true"),
        ("src/agent/host_agent.cpp", r"leases_\.withdraw_lease\(fenced\.lease_id, current_time\);", "")]),
    "idle_block": ("misdelivered|early_reuse|early_grant", [
        ("src/agent/nat/sweep.cpp", r" && range\.record_count == 0", "")]),
    "flow_recovery": ("broken_flow", [
        ("src/agent/nat/translator.cpp", r"if \(!vm\.has_guest\(\)\) \{", "{")]),
    "store_majority": ("unfenced_border|history_loss_alert", [
        ("sim/deterministic/store_client.cpp", r" && has_majority", "")]),
    "border_snapshot": ("no_grants", [
        ("src/store/recovery_core.cpp", r"may_replace_seed && ", "false && ")]),
    "restored_revision": ("diverged_state", [
        ("src/controller/fencing/override_planner.cpp", r"revision\.hash = random\(\);", "")]),
    "restored_members": ("unfenced_border", [
        ("src/controller/fencing/membership_verifier.cpp", r"evidence\.membership = &summary\.membership\(\);", "")]),
    "restored_members_quorum": ("unfenced_border", [
        ("src/controller/fencing/membership_verifier.cpp", r"has_quorum = is_source_current", "has_quorum = true")]),
    "restored_timeouts": ("early_grant", [
        ("src/controller/fencing/membership_verifier.cpp", r", collect_inheritance\(\)", ", {}")]),
    "head_compare": ("lost_commit|history_loss_alert|double_issued", [
        ("sim/deterministic/raft_group.cpp", r"request->expected_head != log_\.get_head\(\)",
         "request->expected_head.sequence > log_.entries.size()")]),
}
# Likewise, with --migrations.
MIGRATION_MUTATIONS = {
    "guest_check": ("misdelivered", [
        ("src/agent/migration/migrator_guests.cpp", r"if \(!is_same_guest\)", "if (!guest.is_present)")]),
    "seal": ("unsealed_transfer", [
        ("src/agent/migration/migrator_guests.cpp", r"return nat::VmMode::Sealed;", "return nat::VmMode::Normal;")]),
    "final_pass": ("broken_flow", [
        ("src/agent/migration/table_exporter.cpp", r"digest != digests_\[slot\]", "digests_[slot] == 0")]),
    "relayed_stream": ("lost_long_hold", [
        ("src/agent/migration/relayed_flows.cpp", r"translator_\.hold_stream\(.*\);", "")]),
    "failed_move_wait": ("lost_long_hold", [
        ("src/controller/fencing/revoker.cpp", r"state\.awaits_long_holds\(key\)", "false")]),
    "sealed_block": ("freed_sealed_block|misdelivered|early_reuse|early_grant", [
        ("src/agent/migration/migrator.cpp", r"lease\.set_needs_revocation\(.*\);", "")]),
}
# Likewise, with --source-rules.
SOURCE_RULE_MUTATIONS = {
    "reserved_range": ("wrong_source", [
        ("src/agent/nat/port_pool.cpp", r"if \(range\.is_reserved\)", "if (false)")]),
}
# Another safeguard masks each of these in the simulation. Name: (GoogleTest program, test, edit as above).
MASKED_MUTATIONS = {
    "released_lease": ("agent_test", "RestartTest.SuccessorNeverUsesIdleLeaseThatPredecessorHasReleased",
                       ("src/agent/control/lease_reconciler.cpp", r"exported\.set_released\(.*\);", "")),
    "reset_from_source": ("agent_test", "MigrationTest.SealedSourceSendsNoResetToTheGuest",
                          ("src/agent/nat/vm.cpp", r"mode_ (==|!=) VmMode::Sealed", r"0 \1 1")),
    "moved_hold": ("agent_test", "MigrationTest.SilenceOnTheSourceDoesNotCountTowardAHold",
                   ("src/agent/nat/lease_table.cpp", r"lease->port_loss \+= kUnknownLoss;", "")),
    "borrowed_hold": ("agent_test", "MigrationTest.SilenceOnAnAliasEndsNoHold",
                      ("src/agent/nat/sweep.cpp", r"!range->lease->is_borrowed\(\) &&", "")),
    "egress_permit_revision": ("border_test", "EgressPermitTest.RequiresTheRevisionOfTheHostsLastRevocation",
                               MUTATIONS["egress_permit_revision"][1][0]),
}


def run_seeds(program, *arguments):
    return subprocess.run([program, *map(str, arguments)], capture_output=True, text=True)


def build_mutant(edits, output_directory, program_name=PROGRAM.name):
    """Links edited copies of source files ahead of the libraries that hold the originals."""
    commands = subprocess.run(["ninja", "-t", "commands", program_name], cwd=BUILD_DIRECTORY, check=True,
                              capture_output=True, text=True).stdout.splitlines()
    object_paths = []
    for index, (source_name, pattern, replacement) in enumerate(edits):
        text, match_count = re.subn(pattern, replacement, (REPOSITORY_DIRECTORY / source_name).read_text())
        assert match_count > 0, f"{pattern} is not in {source_name}"
        object_paths.append(output_directory / f"{index}.o")
        compiler = shlex.split(next(line for line in commands if line.endswith(source_name)).split(" -MD ")[0])
        subprocess.run([*compiler, "-w", "-xc++", "-c", "-", "-o", object_paths[-1]], input=text, text=True,
                       cwd=BUILD_DIRECTORY, check=True)
    linker, *arguments = shlex.split(commands[-1].split("&&")[1])
    program = output_directory / "mutant"
    subprocess.run([linker, *object_paths, *arguments, "-o", program], cwd=BUILD_DIRECTORY, check=True)
    return program


def test_every_seed_keeps_the_invariants_and_recovers():
    result = run_seeds(PROGRAM, "--count", SEED_COUNT, "--jobs", JOB_COUNT)

    assert result.returncode == 0, result.stdout + result.stderr
    for event in ["agents that resumed their flows", "blocks granted to another host",
                  "packets sent past the borders", "later holders of a lost stream's port",
                  "established connections", "fence commands", "fenced leases",
                  "refused connections", "tuples reused by another VM", "rounds without a border",
                  "rounds without the witnesses", "border restarts without a controller",
                  "cold starts of a bare majority", "commits on a third of the borders",
                  "reclamations beside a dead border", "borders learned without a controller",
                  "removals of more than a third of the borders", "reclamations beside an isolated zone",
                  "etcd quorums of a minority", "cold starts with a cut link", "states recovered from a border",
                  "restores with a quorum read", "restores without a quorum read", "unlisted borders confirmed down",
                  "evacuations", "blocks taken over on another host", "zones confirmed down", "overlapping fences"]:
        assert f"{event}: " in result.stdout


def test_seeds_keep_the_invariants_with_the_minimum_stream_reuse_delay():
    result = run_seeds(PROGRAM, "--count", SEED_COUNT, "--jobs", JOB_COUNT, "--min-stream-reuse-delay")

    assert result.returncode == 0, result.stdout + result.stderr


def test_seeds_keep_the_invariants_and_the_flows_through_migrations():
    result = run_seeds(PROGRAM, "--count", MIGRATION_SEED_COUNT, "--jobs", JOB_COUNT, "--migrations")

    assert result.returncode == 0, result.stdout + result.stderr
    for event in ["cancelled migrations", "connections that must survive a migration", "transferred blocks",
                  "migrations without a controller", "other guests during a migration", "resumed migrations",
                  "returns to a sealed source", "second moves", "streams of a failed move"]:
        assert f"{event}: " in result.stdout


@pytest.mark.parametrize("options", [["--min-stream-reuse-delay"], ["--migrations"]], ids=["faults", "migrations"])
def test_seeds_keep_the_invariants_with_endpoint_independent_mapping(options):
    result = run_seeds(PROGRAM, "--count", MAPPING_SEED_COUNT, "--jobs", JOB_COUNT, "--mappings", *options)

    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("options", [[], ["--migrations", "--mappings"]], ids=["faults", "migrations"])
def test_seeds_keep_the_invariants_while_source_rules_change(options):
    result = run_seeds(PROGRAM, "--count", SOURCE_RULE_SEED_COUNT, "--jobs", JOB_COUNT, "--source-rules", *options)

    assert result.returncode == 0, result.stdout + result.stderr
    for event in ["changes of source rules", "flows from a reserved address"]:
        assert f"{event}: " in result.stdout


def test_seeds_replay_exactly():
    def get_fingerprint(*arguments):
        return re.search(r"fingerprint: (\w+)", run_seeds(PROGRAM, "--count", 20, *arguments).stdout)[1]

    assert get_fingerprint("--jobs", 4) == get_fingerprint("--jobs", 1, "--trace") != get_fingerprint("--seed", 2)


@pytest.mark.parametrize("safeguard", MUTATIONS | MIGRATION_MUTATIONS | SOURCE_RULE_MUTATIONS)
def test_removal_of_a_safeguard_is_detected(safeguard, tmp_path):
    invariants, edits = (MUTATIONS | MIGRATION_MUTATIONS | SOURCE_RULE_MUTATIONS)[safeguard]
    command = [build_mutant(edits, tmp_path), f"--count={SEED_COUNT}", f"--jobs={JOB_COUNT}"]
    if safeguard in MASKED_BY_LONG_HOLDS:
        command.append("--min-stream-reuse-delay")
    if safeguard in MIGRATION_MUTATIONS:
        command.append("--migrations")
    if safeguard in SOURCE_RULE_MUTATIONS:
        command.append("--source-rules")

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as mutant:
        detection = next((line for line in mutant.stdout if re.match(rf"seed \d+: ({invariants}):", line)), None)
        mutant.kill()
    assert detection is not None
    print(safeguard, detection)


@pytest.mark.parametrize("safeguard", MASKED_MUTATIONS)
def test_removal_of_a_masked_safeguard_fails_its_unit_test(safeguard, tmp_path):
    program_name, test_name, edit = MASKED_MUTATIONS[safeguard]

    result = subprocess.run([build_mutant([edit], tmp_path, program_name), f"--gtest_filter={test_name}"],
                            capture_output=True, text=True)

    assert f"[  FAILED  ] {test_name}" in result.stdout
