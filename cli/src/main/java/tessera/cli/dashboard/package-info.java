/** What every controller shows over HTTP: the dashboard, metrics and a health check. */
package tessera.cli.dashboard;
