package com.example.velocity;

/** What one send comes to: a {@link Reply} or a {@link MistakeException}. */
interface Answer {}
