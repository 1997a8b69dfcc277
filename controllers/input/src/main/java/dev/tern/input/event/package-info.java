/** The event feed and the order of groups, as long polls. */
package dev.tern.input.event;
