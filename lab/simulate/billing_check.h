// Compares the report of the real delivery records with what a simulation has published, released and injected.
#pragma once

#include "lab/check/report.h"

namespace feedrelay::lab {

// As Simulation::finish, but `failures` has only those of the delivery records. The nodes' clocks have no errors, so
// that the report has true times. `delivery_report` is the report after the run.
Report check_billing(Plan plan);

}  // namespace feedrelay::lab
