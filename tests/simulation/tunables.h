// Scales a node's options down, so that seconds of light load reach the code that production reaches after hours.
#pragma once

#include "node/node.h"
#include "simulation/random_source.h"

namespace rowan {

// Small segments and reserves, and frequent collection and scrubbing. Timeouts keep their production values.
void ScaleTunablesDown(NodeConfig& config);
void RandomizeTunables(NodeConfig& config, RandomSource& random);

}  // namespace rowan
