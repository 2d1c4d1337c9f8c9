// The results of the benchmarks, as JSON and as text.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "bench/peak_load.h"
#include "bench/render_wave.h"

namespace rowan {

nlohmann::ordered_json ConvertToJson(const RenderReport& report);
std::string FormatReport(const RenderReport& report);
nlohmann::ordered_json ConvertToJson(const LoadReport& report);
std::string FormatReport(const LoadReport& report);

}  // namespace rowan
