// The HTTP headers that the API's server and client share.
#pragma once

namespace blocknat::api {

/// Marks a response that another controller may improve on. The value is the reason.
inline constexpr const char* kStaleHeader = "blocknat-stale";
/// The same for every attempt of one write, and new for each write.
inline constexpr const char* kRequestIdHeader = "blocknat-request-id";
/// Repeats a list's `next_page_token`, so that a client can continue before it has parsed the body.
inline constexpr const char* kNextPageHeader = "blocknat-next-page-token";

}  // namespace blocknat::api
