/* The numbers of OpenFlow 1.5 that more than one file needs. */
#ifndef OPENFLOW_H
#define OPENFLOW_H

#define OPENFLOW_VERSION 6
#define HEADER_BYTES 8
#define MAX_MESSAGE_BYTES 0xffff

/* Open vSwitch keeps table 254 for itself. */
#define LAST_TABLE 253
#define ALL_TABLES 255
#define ANY 0xffffffffu

/* The log does not list this table's rules. The metadata that its rule matches is the group. */
#define VERSION_TABLE 250

#define NICIRA_VENDOR 0x2320
#define FLUSH_ZONE 29

#define MULTIPART_BYTES 16
#define MORE_FOLLOWS 1
#define FLOW_MONITOR 16

enum message_type {
    HELLO = 0,
    ERROR = 1,
    ECHO_REQUEST = 2,
    ECHO_REPLY = 3,
    EXPERIMENTER = 4,
    FEATURES_REQUEST = 5,
    FEATURES_REPLY = 6,
    FLOW_MOD = 14,
    MULTIPART_REQUEST = 18,
    MULTIPART_REPLY = 19,
    BARRIER_REQUEST = 20,
    BARRIER_REPLY = 21,
    METER_MOD = 29,
    BUNDLE_CONTROL = 33,
    BUNDLE_ADD = 34
};

/* The error's type in the high 16 bits, and its code in the low. */
enum error {
    OK = -1,
    HELLO_INCOMPATIBLE = 0,

    REQUEST_BAD_VERSION = 1 << 16 | 0,
    REQUEST_BAD_TYPE = 1 << 16 | 1,
    REQUEST_BAD_MULTIPART = 1 << 16 | 2,
    REQUEST_FORBIDDEN = 1 << 16 | 5,
    REQUEST_BAD_LENGTH = 1 << 16 | 6,
    REQUEST_BAD_PORT = 1 << 16 | 11,

    ACTION_BAD_TYPE = 2 << 16 | 0,
    ACTION_BAD_LENGTH = 2 << 16 | 1,
    ACTION_BAD_VENDOR = 2 << 16 | 2,
    ACTION_BAD_PORT = 2 << 16 | 4,
    ACTION_BAD_ARGUMENT = 2 << 16 | 5,
    ACTION_BAD_GROUP = 2 << 16 | 9,
    ACTION_INCONSISTENT = 2 << 16 | 10,
    ACTION_BAD_SET_TYPE = 2 << 16 | 13,
    ACTION_BAD_SET_LENGTH = 2 << 16 | 14,
    ACTION_BAD_SET_ARGUMENT = 2 << 16 | 15,

    INSTRUCTION_UNSUPPORTED = 3 << 16 | 1,
    INSTRUCTION_BAD_TABLE = 3 << 16 | 2,
    INSTRUCTION_BAD_LENGTH = 3 << 16 | 7,

    MATCH_BAD_TYPE = 4 << 16 | 0,
    MATCH_BAD_LENGTH = 4 << 16 | 1,
    MATCH_BAD_WILDCARDS = 4 << 16 | 5,
    MATCH_BAD_FIELD = 4 << 16 | 6,
    MATCH_BAD_VALUE = 4 << 16 | 7,
    MATCH_BAD_MASK = 4 << 16 | 8,
    MATCH_BAD_PREREQUISITE = 4 << 16 | 9,
    MATCH_DUPLICATE_FIELD = 4 << 16 | 10,

    FLOW_BAD_TABLE = 5 << 16 | 2,
    FLOW_OVERLAP = 5 << 16 | 3,
    FLOW_FORBIDDEN = 5 << 16 | 4,
    FLOW_BAD_TIMEOUT = 5 << 16 | 5,
    FLOW_BAD_COMMAND = 5 << 16 | 6,

    MONITOR_EXISTS = 16 << 16 | 1,
    MONITOR_INVALID = 16 << 16 | 2,
    MONITOR_UNKNOWN = 16 << 16 | 3,

    BUNDLE_BAD_ID = 17 << 16 | 2,
    BUNDLE_CLOSED = 17 << 16 | 4,
    BUNDLE_TOO_MANY = 17 << 16 | 5,
    BUNDLE_BAD_TYPE = 17 << 16 | 6,
    BUNDLE_BAD_FLAGS = 17 << 16 | 7,
    BUNDLE_MESSAGE_BAD_LENGTH = 17 << 16 | 8,
    BUNDLE_MESSAGE_BAD_XID = 17 << 16 | 9,
    BUNDLE_MESSAGE_UNSUPPORTED = 17 << 16 | 10,
    BUNDLE_TOO_MANY_MESSAGES = 17 << 16 | 12,
    BUNDLE_MESSAGE_FAILED = 17 << 16 | 13,
    BUNDLE_TIMEOUT = 17 << 16 | 14
};

/* Returns from the calling function if the expression is an error. */
#define TRY(expression)                  \
    do {                                 \
        enum error tried = (expression); \
        if (tried != OK) {               \
            return tried;                \
        }                                \
    } while (0)

#endif
