package dev.tern.system.model;

/** One guest's hold on one address pair. */
record Tenure(String label, String instance, String network, String pair) {}
