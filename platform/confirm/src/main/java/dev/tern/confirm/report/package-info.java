/** The reports of a chassis replica, as they are written, sent and read. */
package dev.tern.confirm.report;
