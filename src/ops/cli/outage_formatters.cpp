#include "ops/cli/outage_formatters.hpp"

#include "ops/cli/text_table.hpp"

namespace zomara::cli {
namespace {

std::string format_schedule(const Json& outage) {
  if (outage.at("total_count") == 0) {
    return "";
  }
  return '\n' +
         format_table(
             outage.at("tariffs"),
             {"tariff", "feeder_count", "customer_count", "min_slot_count", "max_slot_count"}, "") +
         '\n' +
         format_page(outage, {"slot", "start_s", "end_s", "load_mw", "customer_count", "feeders"},
                     "");
}

std::string format_totals(const Json& rows, const std::string& key) {
  return '\n' + format_table(rows,
                             {key, "outage_count", "missing_time_count", "customer_minutes",
                              "unserved_mwh", "saidi_minutes", "saifi", "compensation"},
                             "");
}

}  // namespace

std::string format_outage_report(const Json& report) {
  const Json& total = report.at("total");
  std::string pattern =
      "Outages           {outage_count}, of which {ongoing_count} continue\n"
      "Customer-minutes  {customer_minutes}\n"
      "Unserved energy   {unserved_mwh} MWh\n"
      "SAIDI             {saidi_minutes} min\n"
      "SAIFI             {saifi}\n"
      "Compensation      {compensation}\n";
  pattern += total.at("missing_time_count") == 0
                 ? ""
                 : "MISSING: outages whose time was lost, and that add no minutes or energy: "
                   "{missing_time_count}\n";
  pattern +=
      total.at("missing_load_count") == 0
          ? ""
          : "MISSING: outages whose load was lost, and that add no energy: {missing_load_count}\n";
  std::string text =
      format_fields("From {since_s} to {until_s}\n", report) + format_fields(pattern, total);
  text +=
      report.at("is_log_complete") ? "" : "PROVISIONAL: the event log is not confirmed complete.\n";
  text += report.at("unaccounted_count") == 0
              ? ""
              : format_fields(
                    "MISSING: openings that an earlier release archived: {unaccounted_count}\n",
                    report);
  if (!report.at("tariffs").empty()) {
    text +=
        format_totals(report.at("tariffs"), "tariff") + format_totals(report.at("causes"), "cause");
  }
  return report.at("periods").size() > 1 ? text + format_totals(report.at("periods"), "start_s")
                                         : text;
}

std::string format_rotating_outage(const Json& outage) {
  const Json& plan = outage.at("plan");
  if (plan.is_null()) {
    return "No rotating outage has been planned.\n";
  }
  std::string pattern = "Rotating outage by {operator}: {status}";
  pattern += plan.at("stop_reason").is_null() ? "\n" : " ({stop_reason})\n";
  pattern +=
      "Plan         {requested_mw} MW from {start_s} to {end_s}, in slots of {slot_duration_s} s\n";
  pattern += plan.at("tariffs").empty() ? "" : "Tariffs      {tariffs}\n";
  pattern += plan.at("substations").empty() ? "" : "Substations  {substations}\n";
  pattern += plan.at("open_count") == 0 ? "" : "Open         {open_mw} MW: {open_feeders}\n";
  pattern += plan.at("failed_feeders").empty() ? "" : "Did not obey {failed_feeders}\n";
  std::string text = format_fields(pattern, plan);
  if (const Json& wait = plan.at("waiting"); !wait.is_null()) {
    text += format_fields(
        wait.at("feeders").empty() ? "{message}\n" : "{message} Feeders: {feeders}\n", wait);
  }
  return text + format_schedule(outage);
}

std::string format_outage_preview(const Json& preview) {
  return format_fields(preview.at("is_acceptable") ? "Preview only. {message}\n"
                                                   : "Would be refused ({reason}). {message}\n",
                       preview) +
         format_schedule(preview.at("outage"));
}

}  // namespace zomara::cli
