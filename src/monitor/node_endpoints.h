// A node's HTTP endpoints: /metrics, /health (the event loop runs) and /ready (the node serves requests).
#pragma once

#include "cluster/cluster_view.h"
#include "monitor/http_server.h"

namespace rowan {

// `is_started` tells whether the node has recovered its state. It and `context` must outlive `server`'s requests.
void AddNodeEndpoints(HttpServer& server, NodeContext context, const bool& is_started);

}  // namespace rowan
