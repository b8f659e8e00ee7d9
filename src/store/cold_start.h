#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "base/time.h"
#include "store/log_store.h"

namespace blocknat::store {

/// An epoch is `counter * kEpochStride + random`. The random part keeps epochs distinct when
/// controllers propose at once, or when an old disk has forgotten a proposal.
inline constexpr std::uint64_t kEpochStride = 1'000'000;

/// The epoch of the empty log with which a cluster is created. No member ever runs in it.
inline constexpr std::uint64_t kBootstrapEpoch = 1;

/// A restore or a forced cold start that has not seeded by then is withdrawn. Its client has
/// stopped waiting.
inline constexpr Duration kOverrideLifetime = 60s;

/// Returns an epoch above `highest_known_epoch`.
std::uint64_t draw_next_epoch(std::uint64_t highest_known_epoch, Random& random);

/// The end of a member's Raft log. The greatest position is the freshest log.
struct LogPosition {
  std::uint64_t epoch = 0;
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// What the freshest log contains.
struct SeedContents {
  LogHead head;
  std::vector<std::string> border_names;
};

/// A log that consists of one checkpoint.
struct RestoredLog {
  SeedContents contents;
  std::string checkpoint;
};

/// A committed entry that a border has sent to a cold start.
struct BorderEntry {
  /// Of the preceding entry.
  std::uint64_t previous_hash = 0;
  LogHead head;
  std::string bytes;
  /// Set if the entry changes the border members.
  std::optional<std::vector<std::string>> border_names;
};

/// What a cold start needs from one report of one border.
struct BorderRecoveryReport {
  std::string name;
  /// The highest epoch that the border has durably promised.
  std::uint64_t promised_epoch = 0;
  LogHead applied_revision;
  /// Whether the border has caught up since its start (S9), and from the store if it lost its disk.
  /// Otherwise its promise does not count.
  bool is_caught_up = false;
  /// The newest revision that an agent has shown to the border. Its hash is
  /// tunnel::Probe::revision_hash.
  LogHead agent_revision;
  std::uint64_t boot_id = 0;
  /// The last round token that the border has received.
  std::uint64_t round_token = 0;
  /// See BorderReport.attested_round_token.
  std::uint64_t attested_round_token = 0;
  /// See StoreStatus::requested_entries_after. They may answer an earlier request.
  std::vector<BorderEntry> entries;
  /// See BorderReport.has_full_state.
  bool has_full_state = false;
  /// See StoreStatus::snapshot_boot_id. May be null, or answer an earlier request.
  std::shared_ptr<const RestoredLog> snapshot;
};

/// One process's statement that it has promised the new epoch.
struct EpochPromise {
  std::uint64_t boot_id = 0;
  std::uint64_t round_token = 0;
};

/// Fails unless `entries`, which are not empty, are an intact end of the log whose head is `head`.
using EntryVerifier =
    std::function<Status(std::span<const std::string> entries, const LogHead& head)>;

/// Returns whether a border at `revision` has applied entries that a seed with `head`, copied from
/// a log of `source_epoch`, lacks.
bool is_border_ahead(const LogHead& revision, const LogHead& head, std::uint64_t source_epoch);

/// Returns the appends that extend a seed with `contents` by the consecutive `entries` that follow
/// its head in the hash chain.
std::vector<AppendRequest> plan_seed_extension(const SeedContents& contents,
                                               std::span<const BorderEntry> entries);

struct ColdStartEvidence {
  std::uint64_t new_epoch = 0;
  /// The epoch of the log that was copied.
  std::uint64_t source_epoch = 0;
  std::size_t controller_count = 0;
  /// The other controllers that promised `new_epoch` with a log no fresher than the seed's.
  std::span<const EpochPromise> peer_promises;
  std::span<const BorderRecoveryReport> recovery_reports;
  /// Time since `new_epoch` was proposed.
  Duration elapsed{};
};

/// Decides when a seed holds every revealed commit, despite one old disk and any empty ones.
///
/// A node forgets its promise if it loses its disk, while the report of that promise may still be
/// in transit. The same processes must therefore promise in two rounds, which shows that all of
/// their promises were in force at one moment.
class ColdStartRounds {
 public:
  /// Succeeds if the seed may be adopted. The error says what the cold start is waiting for.
  Status advance_rounds(const SeedContents& contents, const ColdStartEvidence& evidence,
                        Random& random);
  /// Returns the value that the nodes must repeat in the second round, or 0 before that round.
  std::uint64_t get_round_token() const { return round_token_; }

 private:
  std::uint64_t round_token_ = 0;
  std::set<std::uint64_t> first_round_boot_ids_;
  std::set<std::uint64_t> second_round_boot_ids_;
  /// The witnesses have shown that every revealed entry is on half of the borders.
  bool is_attested_ = false;
};

}  // namespace blocknat::store
