#pragma once

#include "api/api_context.h"
#include "api/headers.h"
#include "history/history_recorder.h"

namespace blocknat::api {

/// Runs searches of this controller's history on a worker thread.
class HistoryQueries {
 public:
  HistoryQueries(ApiContext& context, history::HistoryRecorder& recorder)
      : context_(context), recorder_(recorder), worker_(context.loop) {}

  /// Flushes the history, runs `search(directory, is_current)` on the worker, and passes its result
  /// to `handle_result` on the loop's thread. May throw ApiError.
  void start_query(const auto& search, const auto& handle_result) {
    if (query_count_ == kMaxConcurrentQueries) {
      throw ApiError(ErrorCode::TooManyRequests, "{} history queries are in progress; retry later",
                     query_count_);
    }
    ++query_count_;
    const bool has_leader = !context_.control_plane.get_cluster_status().leader.empty();
    recorder_.flush_state(
        context_.control_plane.get_state(), context_.get_wall_time(), [=, this](bool is_current) {
          worker_.submit_job(
              std::bind_front(search, recorder_.get_directory(), is_current && has_leader),
              [=, this](const auto& result) {
                --query_count_;
                handle_result(result);
              });
        });
  }

 private:
  static constexpr std::size_t kMaxConcurrentQueries = 16;

  ApiContext& context_;
  history::HistoryRecorder& recorder_;
  std::size_t query_count_ = 0;
  WorkerThread worker_;
};

/// Each controller records its own history, so another one may not have the gap.
inline HttpResponse make_history_response(boost::json::object body, bool is_complete) {
  body["complete"] = is_complete;
  HttpResponse response = make_json_response(body);
  if (!is_complete) {
    response.headers[kStaleHeader] = "the history has a gap, so the answer may be incomplete";
  }
  return response;
}

}  // namespace blocknat::api
