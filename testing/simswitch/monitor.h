/* Flow monitors: a connection may ask to hear of every change to the table. It is known here by
 * its buffer of unsent bytes. Only a monitor of all rules and events is offered, one on each
 * connection, and one that pauses does not sum up what it missed. Unlike in Open vSwitch, one that
 * is deleted in a pause is never said to resume. */
#ifndef MONITOR_H
#define MONITOR_H

#include "table.h"

enum event { ADDED = 1, REMOVED, MODIFIED, OWN, PAUSED, RESUMED };

/* Takes a multipart request to add or delete the connection's monitor. */
enum error monitor_request(const uint8_t *request, struct buffer *out);
void monitor_close(const struct buffer *out);

/* Resumes a paused monitor once everything is sent. */
void monitor_drained(struct buffer *out);

/* Each event of one commit, and then its end. The writer itself hears only that it wrote.
 * Returns whether any monitor wants the commit's further events. */
bool monitor_event(enum event, const struct rule *, const struct buffer *writer, uint32_t xid);
void monitor_flush(void);

#endif
