/**
 * The benchmark: it starts a local cluster, plays a load while a scenario disturbs the cluster, and
 * has the checker judge the run. It owns the scenarios and the report; the checker times installs.
 */
package dev.tern.bench;
