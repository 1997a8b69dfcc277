/**
 * What confirmations are judged against: an input controller's own log, as the other packages may
 * see it.
 */
package dev.tern.confirm.log;
